#include "transport.h"

#include "system.h"

#include <errno.h>
#include <inttypes.h>
#include <netdb.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>

void init_transport(udp_transport *transport) {
    *transport = (udp_transport){.sockets = {-1, -1}, .reply_family = AF_UNSPEC};
}

static void send_to_address(udp_transport *transport, const replica_address *replica,
                            const struct addrinfo *address, const fg_transmission *transmission) {
    int *descriptor = &transport->sockets[address->ai_family == AF_INET6];
    if (*descriptor < 0)
        *descriptor = socket(address->ai_family, SOCK_DGRAM, 0);
    if (*descriptor < 0 || sendto(*descriptor, transmission->datagram, transmission->size, 0,
                                  address->ai_addr, address->ai_addrlen) < 0)
        report_warning("cannot send to host=%s udp_port=%" PRIu16 ": %s", replica->host, replica->udp_port,
                       strerror(errno));
}

/* Returns the address of `family` at `index`, modulo their count, or NULL if there is none. */
static const struct addrinfo *find_address(const struct addrinfo *addresses, int family, size_t index) {
    size_t count = 0;
    for (const struct addrinfo *address = addresses; address; address = address->ai_next)
        if (address->ai_family == family && count++ == index)
            return address;
    return count ? find_address(addresses, family, index % count) : NULL;
}

/* A network may lose either IP family silently, so a retry uses both. */
void send_transmission(udp_transport *transport, const replica_address *replicas,
                       const fg_transmission *transmission) {
    const replica_address *replica = &replicas[transmission->replica_index];
    char port[sizeof "65535"];
    snprintf(port, sizeof port, "%" PRIu16, replica->udp_port);
    struct addrinfo hints = {.ai_socktype = SOCK_DGRAM, .ai_flags = AI_NUMERICSERV}, *addresses;
    int error = getaddrinfo(replica->host, port, &hints, &addresses);
    if (error) {
        report_warning("cannot resolve host=%s: %s", replica->host, gai_strerror(error));
        return;
    }
    int family = transport->reply_family;
    if (!find_address(addresses, family, 0))
        family = addresses->ai_family;
    const int families[] = {family, family == AF_INET ? AF_INET6 : AF_INET};
    for (size_t index = 0; index < (transmission->is_retry ? 2u : 1u); index++) {
        const struct addrinfo *address =
            find_address(addresses, families[index], transmission->address_index);
        if (address)
            send_to_address(transport, replica, address, transmission);
    }
    freeaddrinfo(addresses);
}

bool receive_datagram(const udp_transport *transport, udp_datagram *datagram) {
    for (size_t index = 0; index < ADDRESS_FAMILY_COUNT; index++) {
        int descriptor = transport->sockets[index];
        ssize_t size =
            descriptor < 0 ? -1 : recv(descriptor, datagram->data, sizeof datagram->data, MSG_DONTWAIT);
        if (size >= 0) {
            datagram->family = index ? AF_INET6 : AF_INET;
            datagram->size = (size_t)size;
            return true;
        }
    }
    return false;
}
