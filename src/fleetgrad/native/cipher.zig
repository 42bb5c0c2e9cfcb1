//! XChaCha20-Poly1305 from Zig's standard library. It is compiled once for each x86-64 level.

const Cipher = @import("std").crypto.aead.chacha_poly.XChaCha20Poly1305;
const level = @import("builtin").cpu.model.name;

/// Writes `size` bytes and the tag to `output`.
fn encrypt(output: [*]u8, input: [*]const u8, size: usize, header: [*]const u8, header_size: usize, nonce: *const [24]u8, key: *const [32]u8) callconv(.c) void {
    Cipher.encrypt(output[0..size], output[size..][0..16], input[0..size], header[0..header_size], nonce.*, key.*);
}

/// Reads `size` bytes and the tag from `input`. Returns whether they are authentic.
fn decrypt(output: [*]u8, input: [*]const u8, size: usize, header: [*]const u8, header_size: usize, nonce: *const [24]u8, key: *const [32]u8) callconv(.c) bool {
    Cipher.decrypt(output[0..size], input[0..size], input[size..][0..16].*, header[0..header_size], nonce.*, key.*) catch return false;
    return true;
}

comptime {
    @export(&encrypt, .{ .name = "encrypt_" ++ level });
    @export(&decrypt, .{ .name = "decrypt_" ++ level });
}
