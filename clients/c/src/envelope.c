/* Key derivation and the authenticated encryption of datagrams. */
#include "internal.h"

#include <sodium.h>

enum {
    ENVELOPE_VERSION = 1,
    REQUEST_HEADER_SIZE = 1 + 8 + FG_NONCE_SIZE,
    REPLY_HEADER_SIZE = 1 + 2 * FG_NONCE_SIZE,
    TAG_SIZE = crypto_aead_xchacha20poly1305_ietf_ABYTES,
};
_Static_assert(REQUEST_HEADER_SIZE + FG_MAX_REQUEST_SIZE + TAG_SIZE == FG_MAX_DATAGRAM_SIZE,
               "request overhead");
_Static_assert(REPLY_HEADER_SIZE + FG_MAX_REPLY_SIZE + TAG_SIZE == FG_MAX_DATAGRAM_SIZE, "reply overhead");

fg_status fg_derive_keys(fg_keys *keys, const char *name, const uint8_t private_key[FG_KEY_SIZE],
                         const uint8_t server_public_key[FG_KEY_SIZE]) {
    uint8_t hash[FG_HASH_SIZE];
    fg_compute_hash(hash, name, strlen(name));
    fg_reader reader = {.data = hash, .remaining_size = sizeof hash};
    keys->agent_id = fg_read_integer(&reader, 8) & INT64_MAX;
    if (crypto_scalarmult_base(keys->public_key, private_key) != 0)
        return FG_INVALID_ARGUMENT;
    return fg_set_server_key(keys, private_key, server_public_key);
}

fg_status fg_set_server_key(fg_keys *keys, const uint8_t private_key[FG_KEY_SIZE],
                            const uint8_t server_public_key[FG_KEY_SIZE]) {
    if (crypto_kx_client_session_keys(keys->reply_key, keys->request_key, keys->public_key, private_key,
                                      server_public_key) != 0)
        return FG_INVALID_ARGUMENT;
    return FG_OK;
}

fg_status fg_seal_request(const fg_keys *keys, const uint8_t request_nonce[FG_NONCE_SIZE],
                          const uint8_t *plaintext, size_t plaintext_size,
                          uint8_t datagram[FG_MAX_DATAGRAM_SIZE], size_t *datagram_size) {
    if (plaintext_size > FG_MAX_REQUEST_SIZE)
        return FG_TOO_LARGE;
    fg_writer writer = {.data = datagram, .capacity = REQUEST_HEADER_SIZE};
    fg_write_integer(&writer, ENVELOPE_VERSION, 1);
    fg_write_integer(&writer, keys->agent_id, 8);
    fg_write_bytes(&writer, request_nonce, FG_NONCE_SIZE);
    uint8_t nonce[2 * FG_NONCE_SIZE] = {0};
    memcpy(nonce, request_nonce, FG_NONCE_SIZE);
    crypto_aead_xchacha20poly1305_ietf_encrypt(datagram + REQUEST_HEADER_SIZE, NULL, plaintext,
                                               plaintext_size, datagram, REQUEST_HEADER_SIZE, NULL, nonce,
                                               keys->request_key);
    *datagram_size = REQUEST_HEADER_SIZE + plaintext_size + TAG_SIZE;
    return FG_OK;
}

fg_status fg_open_reply(const fg_keys *keys, const uint8_t *datagram, size_t datagram_size,
                        uint8_t request_nonce[FG_NONCE_SIZE], uint8_t plaintext[FG_MAX_REPLY_SIZE],
                        size_t *plaintext_size) {
    if (datagram_size < REPLY_HEADER_SIZE + TAG_SIZE || datagram_size > FG_MAX_DATAGRAM_SIZE ||
        datagram[0] != ENVELOPE_VERSION)
        return FG_MALFORMED;
    const uint8_t *nonce = datagram + 1;
    if (crypto_aead_xchacha20poly1305_ietf_decrypt(plaintext, NULL, NULL, datagram + REPLY_HEADER_SIZE,
                                                   datagram_size - REPLY_HEADER_SIZE, datagram,
                                                   REPLY_HEADER_SIZE, nonce, keys->reply_key) != 0)
        return FG_UNAUTHENTICATED;
    memcpy(request_nonce, nonce, FG_NONCE_SIZE);
    *plaintext_size = datagram_size - REPLY_HEADER_SIZE - TAG_SIZE;
    return FG_OK;
}
