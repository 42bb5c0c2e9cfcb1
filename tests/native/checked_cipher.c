/* Stands in for cipher.zig under AddressSanitizer, which cannot see that code's accesses. */
#include <sodium.h>
#include <stdbool.h>
#include <string.h>

typedef unsigned char Byte;
enum { MAX_SIZE = 1 << 16, TAG_SIZE = 16 };
static Byte input_copy[MAX_SIZE], output_copy[MAX_SIZE], header_copy[MAX_SIZE], nonce_copy[24], key_copy[32];

#define PARAMETERS Byte *output, const Byte *input, size_t size, const Byte *header, size_t header_size, const Byte *nonce, const Byte *key
#define COPIES memcpy(header_copy, header, header_size), header_size
#define SECRETS memcpy(nonce_copy, nonce, 24), memcpy(key_copy, key, 32)

void encrypt_x86_64(PARAMETERS) {
    crypto_aead_xchacha20poly1305_ietf_encrypt(output_copy, NULL, memcpy(input_copy, input, size), size, COPIES, NULL, SECRETS);
    memcpy(output, output_copy, size + TAG_SIZE);
}

bool decrypt_x86_64(PARAMETERS) {
    int status = crypto_aead_xchacha20poly1305_ietf_decrypt(
        output_copy, NULL, NULL, memcpy(input_copy, input, size + TAG_SIZE), size + TAG_SIZE, COPIES, SECRETS);
    memcpy(output, output_copy, size);
    return !status;
}

void encrypt_x86_64_v3(PARAMETERS) __attribute__((alias("encrypt_x86_64")));
void encrypt_x86_64_v4(PARAMETERS) __attribute__((alias("encrypt_x86_64")));
bool decrypt_x86_64_v3(PARAMETERS) __attribute__((alias("decrypt_x86_64")));
bool decrypt_x86_64_v4(PARAMETERS) __attribute__((alias("decrypt_x86_64")));
