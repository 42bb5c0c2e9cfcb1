/* Receives, opens, seals and sends batches of datagrams. It makes no decision, and keeps no state.
 *
 * A packed buffer holds `count` items without gaps, whose sizes are in `sizes`. `datagrams.py` allocates every
 * buffer and is the only caller. `protocol/envelope.py` describes the envelope.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <cpuid.h>
#include <errno.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>

enum {
    CALL_SIZE = 64,     /* messages per system call */
    BUFFER_SIZE = 1233, /* the extra byte distinguishes an oversized datagram from a full one */
    MAX_SEGMENT_COUNT = 16,
    KEY_SIZE = 32,
    NONCE_SIZE = 12,
    TAG_SIZE = 16,
    COOKIE_OFFSET = 1,
    COOKIE_SIZE = 8,
    ENVELOPE_VERSION = 1,
    REQUEST_HEADER_SIZE = 1 + 8 + NONCE_SIZE,
    REPLY_HEADER_SIZE = 1 + 2 * NONCE_SIZE,
};

typedef unsigned char Byte;
typedef void Encrypt(Byte *, const Byte *, size_t, const Byte *, size_t, const Byte *, const Byte *);
typedef bool Decrypt(Byte *, const Byte *, size_t, const Byte *, size_t, const Byte *, const Byte *);
Encrypt encrypt_x86_64, encrypt_x86_64_v3, encrypt_x86_64_v4;
Decrypt decrypt_x86_64, decrypt_x86_64_v3, decrypt_x86_64_v4;
static Encrypt *encrypt_message = encrypt_x86_64;
static Decrypt *decrypt_message = decrypt_x86_64;

static bool has_bits(unsigned value, unsigned bits) { return (value & bits) == bits; }

/* Chooses the widest vectors that the CPU has and the kernel saves. Zig's runtime lacks __builtin_cpu_supports. */
__attribute__((constructor)) static void select_cipher(void) {
    unsigned eax, ebx, ecx, edx, saved_states;
    if (!__get_cpuid(1, &eax, &ebx, &ecx, &edx) || !has_bits(ecx, bit_OSXSAVE | bit_AVX | bit_FMA | bit_MOVBE)) return;
    __asm__("xgetbv" : "=a"(saved_states), "=d"(edx) : "c"(0));
    if (!__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx)) return;
    if (!has_bits(saved_states, 0x06) || !has_bits(ebx, bit_AVX2 | bit_BMI | bit_BMI2)) return;
    bool has_avx512 = has_bits(saved_states, 0xE0) && has_bits(ebx, bit_AVX512F | bit_AVX512BW | bit_AVX512CD | bit_AVX512DQ | bit_AVX512VL);
    encrypt_message = has_avx512 ? encrypt_x86_64_v4 : encrypt_x86_64_v3;
    decrypt_message = has_avx512 ? decrypt_x86_64_v4 : decrypt_x86_64_v3;
}

/* The way back to a sender. On a wildcard socket the kernel would choose a reply's source, and agents and NATs
 * drop replies from another address. So a reply leaves from `local`, which the request reached.
 */
typedef struct {
    union { struct sockaddr_in ipv4; struct sockaddr_in6 ipv6; } peer;
    union { struct in_addr ipv4; struct in6_addr ipv6; } local;
} Route;
typedef char Host[INET6_ADDRSTRLEN];
_Static_assert(sizeof(Route) == 44 && sizeof(Host) == 46, "datagrams.py has these sizes");

typedef struct {
    _Alignas(struct cmsghdr) Byte data[CMSG_SPACE(sizeof(struct in6_pktinfo)) + CMSG_SPACE(sizeof(uint16_t))];
} Control;

/* An IPv4 peer has the same text on sockets of both families. `host` must be zero. */
static void format_host(const Route *route, char *host) {
    const struct in6_addr *ipv6 = &route->peer.ipv6.sin6_addr;
    bool is_ipv4 = route->peer.ipv4.sin_family == AF_INET;
    if (!is_ipv4 && !IN6_IS_ADDR_V4MAPPED(ipv6)) {
        inet_ntop(AF_INET6, ipv6, host, sizeof(Host));
        return;
    }
    const Byte *octets = is_ipv4 ? (const Byte *)&route->peer.ipv4.sin_addr : ipv6->s6_addr + 12;
    for (int i = 0; i < 4; i++) { /* inet_ntop uses sprintf, which takes as long as the system call */
        if (i) *host++ = '.';
        if (octets[i] >= 100) *host++ = '0' + octets[i] / 100;
        if (octets[i] >= 10) *host++ = '0' + octets[i] / 10 % 10;
        *host++ = '0' + octets[i] % 10;
    }
}

static void read_local_address(struct msghdr *message, Route *route) {
    for (struct cmsghdr *item = CMSG_FIRSTHDR(message); item; item = CMSG_NXTHDR(message, item)) {
        if (item->cmsg_level == IPPROTO_IP && item->cmsg_type == IP_PKTINFO)
            route->local.ipv4 = ((struct in_pktinfo *)CMSG_DATA(item))->ipi_spec_dst;
        if (item->cmsg_level == IPPROTO_IPV6 && item->cmsg_type == IPV6_PKTINFO)
            route->local.ipv6 = ((struct in6_pktinfo *)CMSG_DATA(item))->ipi6_addr;
    }
}

/* Returns the number of datagrams, or -errno. The packed `data` has BUFFER_SIZE bytes for each of `max_count`. */
int64_t receive_datagrams(int64_t descriptor, int64_t max_count, Byte *data, int64_t *sizes, Route *routes, Host *hosts) {
    Byte buffers[CALL_SIZE][BUFFER_SIZE];
    Control controls[CALL_SIZE];
    struct iovec vectors[CALL_SIZE];
    struct mmsghdr messages[CALL_SIZE];
    int64_t count = 0;
    for (int received_count = CALL_SIZE; received_count == CALL_SIZE && count < max_count;) {
        int call_size = max_count - count < CALL_SIZE ? max_count - count : CALL_SIZE;
        for (int i = 0; i < call_size; i++) {
            Route *route = memset(&routes[count + i], 0, sizeof(Route));
            vectors[i] = (struct iovec){buffers[i], BUFFER_SIZE};
            messages[i].msg_hdr = (struct msghdr){
                .msg_name = &route->peer, .msg_namelen = sizeof route->peer, .msg_iov = &vectors[i],
                .msg_iovlen = 1, .msg_control = &controls[i], .msg_controllen = sizeof(Control)};
        }
        received_count = recvmmsg(descriptor, messages, call_size, MSG_DONTWAIT, NULL);
        if (received_count < 0 && !count && errno != EAGAIN && errno != EINTR) return -errno;
        for (int i = 0; i < received_count; i++, count++) {
            data = mempcpy(data, buffers[i], sizes[count] = messages[i].msg_len);
            read_local_address(&messages[i].msg_hdr, &routes[count]);
            format_host(&routes[count], memset(hosts[count], 0, sizeof(Host)));
        }
    }
    return count;
}

/* Packs the plaintexts into `output`, which is as large as `data`, and replaces `sizes` by their end offsets.
 * The plaintext of a datagram that is not authentic is empty.
 */
void open_requests(int64_t count, const Byte *data, int64_t *sizes, const Byte *keys, Byte *output) {
    for (int64_t i = 0, end_offset = 0; i < count; i++) {
        int64_t size = sizes[i] - REQUEST_HEADER_SIZE - TAG_SIZE;
        if (size > 0) {
            Byte nonce[2 * NONCE_SIZE] = {0};
            memcpy(nonce, data + REQUEST_HEADER_SIZE - NONCE_SIZE, NONCE_SIZE);
            if (decrypt_message(output + end_offset, data + REQUEST_HEADER_SIZE, size, data, REQUEST_HEADER_SIZE, nonce, keys + i * KEY_SIZE))
                end_offset += size;
        }
        data += sizes[i];
        sizes[i] = end_offset;
    }
}

/* A run of replies to one request. Each has `prefix`, and then the next `part_size` bytes of `data`, or its rest.
 * If there are several, the prefix ends with a 16-bit part index, which counts up.
 */
typedef struct {
    int64_t request_index, prefix_size, data_offset, data_size, part_size, reply_count;
} Run;

/* Seals the runs, each with its request's key, nonce and cookie. Packs the datagrams into `output`. Returns the
 * index of the first run whose plaintext is too short for a cookie or too long for a datagram, or `count`.
 */
int64_t seal_replies(int64_t count, const Run *runs, const Byte *prefixes, const Byte *const *data, const Byte *keys,
                     const Byte *request_nonces, const Byte *cookies, const Byte *reply_nonces, Byte *output, int64_t *sizes) {
    Byte plaintext[BUFFER_SIZE - 1 - REPLY_HEADER_SIZE - TAG_SIZE];
    for (int64_t i = 0; i < count; i++) {
        Run run = runs[i];
        if (run.prefix_size < COOKIE_OFFSET + COOKIE_SIZE || run.prefix_size > (int64_t)sizeof plaintext) return i;
        Byte *part = mempcpy(plaintext, prefixes, run.prefix_size);
        prefixes += run.prefix_size;
        memcpy(plaintext + COOKIE_OFFSET, cookies + run.request_index * COOKIE_SIZE, COOKIE_SIZE);
        for (int64_t j = 0; j < run.reply_count; j++) {
            int64_t part_size = run.data_size - j * run.part_size;
            if (part_size > run.part_size) part_size = run.part_size;
            int64_t size = run.prefix_size + part_size;
            if (size > (int64_t)sizeof plaintext) return i;
            if (j && !++part[-2]) part[-1]++;
            if (part_size) memcpy(part, data[i] + run.data_offset + j * run.part_size, part_size);
            output[0] = ENVELOPE_VERSION;
            memcpy(output + 1, request_nonces + run.request_index * NONCE_SIZE, NONCE_SIZE);
            memcpy(output + 1 + NONCE_SIZE, reply_nonces, NONCE_SIZE);
            reply_nonces += NONCE_SIZE;
            encrypt_message(output + REPLY_HEADER_SIZE, plaintext, size, output, REPLY_HEADER_SIZE, output + 1, keys + run.request_index * KEY_SIZE);
            output += *sizes++ = REPLY_HEADER_SIZE + size + TAG_SIZE;
        }
    }
    return count;
}

static void add_control(struct msghdr *message, int level, int type, const void *data, size_t size) {
    struct cmsghdr *item = (struct cmsghdr *)((Byte *)message->msg_control + message->msg_controllen);
    memset(item, 0, CMSG_SPACE(size));
    *item = (struct cmsghdr){.cmsg_len = CMSG_LEN(size), .cmsg_level = level, .cmsg_type = type};
    memcpy(CMSG_DATA(item), data, size);
    message->msg_controllen += CMSG_SPACE(size);
}

/* The message names no interface, so the routing table chooses it. */
static struct msghdr create_message(Route *route, struct iovec *vector, Control *control) {
    struct msghdr message = {
        .msg_name = &route->peer, .msg_namelen = sizeof route->peer, .msg_iov = vector, .msg_iovlen = 1, .msg_control = control};
    if (route->peer.ipv4.sin_family == AF_INET)
        add_control(&message, IPPROTO_IP, IP_PKTINFO, &(struct in_pktinfo){.ipi_spec_dst = route->local.ipv4}, sizeof(struct in_pktinfo));
    else
        add_control(&message, IPPROTO_IPV6, IPV6_PKTINFO, &(struct in6_pktinfo){route->local.ipv6, 0}, sizeof(struct in6_pktinfo));
    return message;
}

/* The kernel refuses segmentation on some routes, such as one whose MTU is below `segment_size`. */
static void send_segments(int descriptor, struct msghdr message, size_t segment_size) {
    struct iovec remainder = *message.msg_iov, segment;
    message.msg_iov = &segment;
    message.msg_controllen -= CMSG_SPACE(sizeof(uint16_t));
    for (size_t offset = 0; offset < remainder.iov_len; offset += segment_size) {
        size_t size = remainder.iov_len - offset;
        segment = (struct iovec){(Byte *)remainder.iov_base + offset, size < segment_size ? size : segment_size};
        sendmsg(descriptor, &message, MSG_DONTWAIT);
    }
}

/* Sends each datagram on the route at its index in `request_indexes`, unless that is zero. A refused one is lost.
 * A request's consecutive datagrams of equal size, and a shorter last one, pass the network stack together.
 */
void send_datagrams(int64_t descriptor, int64_t count, Byte *data, const int64_t *sizes, const int64_t *request_indexes, Route *routes) {
    Control controls[CALL_SIZE];
    struct iovec vectors[CALL_SIZE];
    struct mmsghdr messages[CALL_SIZE];
    uint16_t segment_sizes[CALL_SIZE];
    for (int64_t i = 0; i < count;) {
        int message_count = 0;
        while (i < count && message_count < CALL_SIZE) {
            int64_t first = i, size = sizes[i++];
            for (; i < count && i - first < MAX_SEGMENT_COUNT && request_indexes[i] == request_indexes[first] &&
                   sizes[i - 1] == sizes[first] && 0 < sizes[i] && sizes[i] <= sizes[first]; i++)
                size += sizes[i];
            vectors[message_count] = (struct iovec){data, size};
            data += size;
            if (routes[request_indexes[first]].peer.ipv4.sin_family == AF_UNSPEC) continue;
            struct msghdr *message = &messages[message_count].msg_hdr;
            *message = create_message(&routes[request_indexes[first]], &vectors[message_count], &controls[message_count]);
            if ((segment_sizes[message_count] = i - first > 1 ? sizes[first] : 0))
                add_control(message, IPPROTO_UDP, UDP_SEGMENT, &segment_sizes[message_count], sizeof(uint16_t));
            message_count++;
        }
        for (int index = 0; index < message_count;) {
            int sent_count = sendmmsg(descriptor, messages + index, message_count - index, MSG_DONTWAIT);
            if (sent_count < 0 && errno != EAGAIN && segment_sizes[index])
                send_segments(descriptor, messages[index].msg_hdr, segment_sizes[index]);
            index += sent_count > 0 ? sent_count : 1;
        }
    }
}
