/* The root's signature of a server key, and the exchange that delivers it. */
#include "internal.h"

#include <sodium.h>

enum {
    CERTIFICATE_TYPE = 2,
    REPLY_HEADER_SIZE = 1 + FG_NONCE_SIZE
};

static const uint8_t SIGNATURE_CONTEXT[] = "fleetgrad server key 1";

void fg_encode_certificate_request(uint64_t known_generation, const uint8_t nonce[FG_NONCE_SIZE],
                                   uint8_t datagram[FG_CERTIFICATE_MESSAGE_SIZE]) {
    memset(datagram, 0, FG_CERTIFICATE_MESSAGE_SIZE);
    fg_writer writer = {.data = datagram, .capacity = FG_CERTIFICATE_MESSAGE_SIZE};
    fg_write_integer(&writer, CERTIFICATE_TYPE, 1);
    fg_write_integer(&writer, known_generation, 8);
    fg_write_bytes(&writer, nonce, FG_NONCE_SIZE);
}

fg_status fg_decode_certificate_reply(const uint8_t *datagram, size_t size, fg_certificate *certificate) {
    if ((size != REPLY_HEADER_SIZE && size != FG_CERTIFICATE_MESSAGE_SIZE) || datagram[0] != CERTIFICATE_TYPE)
        return FG_MALFORMED;
    *certificate = (fg_certificate){0};
    if (size == REPLY_HEADER_SIZE)
        return FG_OK;
    fg_reader reader = {.data = datagram + REPLY_HEADER_SIZE, .remaining_size = size - REPLY_HEADER_SIZE};
    certificate->generation = fg_read_integer(&reader, 8);
    fg_read_bytes(&reader, certificate->server_public_key, FG_KEY_SIZE);
    fg_read_bytes(&reader, certificate->signature, FG_SIGNATURE_SIZE);
    return FG_OK;
}

bool fg_verify_certificate(const fg_root *root, const fg_certificate *certificate,
                           uint64_t known_generation) {
    uint8_t message[sizeof SIGNATURE_CONTEXT - 1 + FG_FLEET_ID_SIZE + 8 + FG_KEY_SIZE];
    fg_writer writer = {.data = message, .capacity = sizeof message};
    fg_write_bytes(&writer, SIGNATURE_CONTEXT, sizeof SIGNATURE_CONTEXT - 1);
    fg_write_bytes(&writer, root->fleet_id, FG_FLEET_ID_SIZE);
    fg_write_integer(&writer, certificate->generation, 8);
    fg_write_bytes(&writer, certificate->server_public_key, FG_KEY_SIZE);
    if (certificate->generation <= known_generation)
        return false;
    return crypto_sign_verify_detached(certificate->signature, message, sizeof message, root->public_key) == 0;
}
