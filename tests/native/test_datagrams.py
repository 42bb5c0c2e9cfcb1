import ctypes
import os
import random
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from nacl.bindings import crypto_aead_xchacha20poly1305_ietf_encrypt

from fleetgrad.native import datagrams
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE
from tests.native import fuzz_datagrams


@pytest.mark.parametrize("refuses_segments", [False, True])
def test_library_agrees_with_pynacl_and_the_socket_module(refuses_segments):
    fuzz_datagrams.run_fuzzer(100, 0, refuses_segments)


@pytest.mark.parametrize(
    ("level", "cpu_flag"), [("x86_64", "sse2"), ("x86_64_v3", "avx2"), ("x86_64_v4", "avx512vl")]
)
def test_each_cipher_agrees_with_libsodium_at_every_size(level, cpu_flag):
    if cpu_flag not in Path("/proc/cpuinfo").read_text().split():
        pytest.skip(f"the CPU lacks {cpu_flag}")
    library, rng = ctypes.CDLL(str(datagrams.LIBRARY_PATH)), random.Random(0)
    encrypt, decrypt = library[f"encrypt_{level}"], library[f"decrypt_{level}"]
    encrypt.argtypes = decrypt.argtypes = [
        *[ctypes.c_char_p] * 2,
        ctypes.c_size_t,
        ctypes.c_char_p,
        ctypes.c_size_t,
        *[ctypes.c_char_p] * 2,
    ]
    decrypt.restype = ctypes.c_bool
    for size in range(1233):
        plaintext, header, nonce, key = map(rng.randbytes, (size, 25, 24, 32))
        expected = crypto_aead_xchacha20poly1305_ietf_encrypt(plaintext, header, nonce, key)
        output, arguments = ctypes.create_string_buffer(size + 64), (size, header, 25, nonce, key)
        assert decrypt(output, expected, *arguments) and output.raw == plaintext + bytes(64)
        assert not decrypt(output, expected[:-1] + bytes([expected[-1] ^ 1]), *arguments)
        encrypt(output, plaintext, *arguments)
        assert output.raw == expected + bytes(48)


def test_column_of_a_wrong_size_is_refused():
    with pytest.raises(ValueError, match="row_count=2"):
        datagrams.open_requests([bytes(50)] * 2, np.zeros(1, "V32"))


def test_error_of_the_socket_is_raised():
    with pytest.raises(OSError, match="Bad file descriptor"):
        datagrams.ReceiveBuffer(1).receive_datagrams(-1)


@pytest.mark.slow
def test_random_input_causes_no_sanitizer_report(tmp_path):
    sources = datagrams.LIBRARY_PATH.with_name("datagrams.c"), Path(__file__).with_name("checked_cipher.c")
    options = ["-Wall", "-Werror", "-g", "-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    subprocess.run(
        ["gcc", *options, "-shared", "-fPIC", *sources, "-lsodium", "-o", tmp_path / "checked.so"], check=True
    )
    runtime_path = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    variables = {"LD_PRELOAD": runtime_path, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    iteration_count = os.environ.get("FUZZ_ITERATION_COUNT", "600")
    command = [sys.executable, fuzz_datagrams.__file__, tmp_path / "checked.so", iteration_count]
    subprocess.run(command, env=os.environ | variables, check=True)


def test_native_buffer_is_one_byte_larger_than_max_datagram_size():
    """review-13 (0.8.0). A larger one would overrun `ReceiveBuffer`."""
    with socket.socket(type=socket.SOCK_DGRAM) as receiver, socket.socket(type=socket.SOCK_DGRAM) as sender:
        receiver.bind(("127.0.0.1", 0))
        sender.sendto(bytes(2 * MAX_DATAGRAM_SIZE), receiver.getsockname())
        receiver.recv(1, socket.MSG_PEEK)
        [datagram], _, _ = datagrams.ReceiveBuffer(4).receive_datagrams(receiver.fileno())
    assert len(datagram) == MAX_DATAGRAM_SIZE + 1
