"""An MMDB file that places an IPv4 address by its third byte, N: in AS 1 + N % 8, and in DE if N is even, or else in US.

Its fields are IPinfo's, since the tests in Rust have MaxMind's. As a program, it prints the file.
"""

import sys

SKIPPED_BITS, NODES = 21, 28


def _text(value: str) -> bytes:
    return bytes([0x40 | len(value)]) + value.encode()


def _map(**fields: bytes) -> bytes:
    return bytes([0xE0 | len(fields)]) + b"".join(_text(key) + value for key, value in fields.items())


def places() -> bytes:
    codes = [_text("DE"), _text("US")] * 4
    data = [_map(asn=_text(f"AS{1 + n}"), country=_text("A name"), country_code=codes[n]) for n in range(8)]
    records = [node + 1 for node in range(SKIPPED_BITS) for _ in range(2)]
    records += [*range(SKIPPED_BITS + 1, NODES), *(NODES + 16 + n * len(data[0]) for n in range(8))]
    metadata = _map(
        binary_format_major_version=b"\xa1\2",
        binary_format_minor_version=b"\xa0",
        build_epoch=b"\1\2\1",
        database_type=_text("test"),
        description=_map(),
        ip_version=b"\xa1\4",
        languages=b"\0\4",
        node_count=bytes([0xC1, NODES]),
        record_size=b"\xa1\x18",
    )
    tree = b"".join(record.to_bytes(3) for record in records)
    return b"".join([tree, bytes(16), *data, b"\xab\xcd\xefMaxMind.com", metadata])


if __name__ == "__main__":
    sys.stdout.buffer.write(places())
