"""Private certificate authorities."""

import datetime
import ipaddress
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fleetgrad.server.tls import create_operator_subject

# A wrong clock must not partition the cluster, so validity is unbounded (RFC 5280, section 4.1.2.5).
_NOT_VALID_BEFORE = datetime.datetime(1950, 1, 2, tzinfo=datetime.UTC)
_NOT_VALID_AFTER = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


@dataclass(frozen=True)
class CertifiedKey:
    """A certificate and its private key."""

    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey

    @classmethod
    def decode(cls, certificate_pem: bytes, private_key_pem: bytes) -> Self:
        private_key = serialization.load_pem_private_key(private_key_pem, password=None)
        if not isinstance(private_key, ec.EllipticCurvePrivateKey):
            raise ValueError(f"expected an elliptic-curve key, found {type(private_key).__name__}")
        return cls(x509.load_pem_x509_certificate(certificate_pem), private_key)

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def encode_private_key(self) -> bytes:
        return self.private_key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )


def _create_identity(
    common_name: str, issuer: CertifiedKey | None, extensions: Sequence[x509.ExtensionType]
) -> CertifiedKey:
    """Create a key and its certificate. Without `issuer`, the certificate is self-signed."""
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
    return _certify_key(ec.generate_private_key(ec.SECP256R1()), subject, issuer, extensions)


def _certify_key(
    private_key: ec.EllipticCurvePrivateKey,
    subject: x509.Name,
    issuer: CertifiedKey | None,
    extensions: Sequence[x509.ExtensionType],
) -> CertifiedKey:
    signing_key = issuer.private_key if issuer else private_key
    is_authority = _AUTHORITY_KEY_USAGE in extensions
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer.certificate.subject if issuer else subject)
        .public_key(private_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_VALID_BEFORE)
        .not_valid_after(_NOT_VALID_AFTER)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(private_key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signing_key.public_key()), critical=False
        )
    )
    for extension in extensions:
        builder = builder.add_extension(extension, critical=False)
    return CertifiedKey(builder.sign(signing_key, hashes.SHA256()), private_key)


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def create_authority(common_name: str) -> CertifiedKey:
    """The random suffix gives successive authorities distinct names, by which a verifier finds an issuer."""
    return _create_identity(f"{common_name} {secrets.token_hex(4)}", None, [_AUTHORITY_KEY_USAGE])


def replace_authority_key(authority: CertifiedKey) -> CertifiedKey:
    """Return an unrelated authority with the same name. A verifier tells them apart by key identifier."""
    private_key = ec.generate_private_key(ec.SECP256R1())
    return _certify_key(private_key, authority.certificate.subject, None, [_AUTHORITY_KEY_USAGE])


def cross_sign_authority(authority: CertifiedKey, issuer: CertifiedKey) -> CertifiedKey:
    """Return an intermediate certificate, with which those who trust only `issuer` accept `authority`."""
    return _certify_key(authority.private_key, authority.certificate.subject, issuer, [_AUTHORITY_KEY_USAGE])


def issue_replica_identity(authority: CertifiedKey, name: str, host: str) -> CertifiedKey:
    """Issue the certificate with which a replica both serves and connects. etcd peers verify `host`."""
    usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    hosts = dict.fromkeys([host, "localhost", "127.0.0.1", "::1"])
    return _create_identity(name, authority, [usage, x509.SubjectAlternativeName(map(_parse_host, hosts))])


def create_operator_identity(name: str) -> CertifiedKey:
    """It is self-signed, so only a port that finds it in the log trusts it."""
    usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
    return _create_identity(create_operator_subject(name), None, [usage])


def issue_administrator_identity(authority: CertifiedKey) -> CertifiedKey:
    return _create_identity(
        "administrator", authority, [x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])]
    )
