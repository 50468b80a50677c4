"""A faulty site that has only that site's key, and a tap on the link of a node that the test has started."""

import ctypes
import ctypes.util
import hmac
import re
import socket
import struct
import time
from collections.abc import Callable
from typing import NamedTuple

from .node import Node
from .pool import PATIENCE_S, Pool
from .system import ROOT, TIME_SCALE, HarnessError

NOBODY, SLOT_NS, TAG_BYTES = 0xFFFF, 500_000, 16
ENVELOPE = struct.Struct(">6HIIqQII")
ETH_P_ALL, IP_UDP_BYTES, GET_GCM_TAG = 3, 28, 0x10
CRYPTO = ctypes.CDLL(ctypes.util.find_library("crypto"))
for function in CRYPTO.EVP_CIPHER_CTX_new, CRYPTO.EVP_aes_128_gcm, CRYPTO.EVP_aes_128_ecb:
    function.restype = ctypes.POINTER(ctypes.c_char)

# Its type and its payload.
Message = tuple[int, bytes]


def gmac(key: bytes, nonce: bytes, data: bytes) -> bytes:
    context, tag, size = CRYPTO.EVP_CIPHER_CTX_new(), ctypes.create_string_buffer(TAG_BYTES), ctypes.c_int()
    CRYPTO.EVP_EncryptInit_ex(context, CRYPTO.EVP_aes_128_gcm(), None, key, nonce)
    CRYPTO.EVP_EncryptUpdate(context, None, ctypes.byref(size), data, len(data))
    CRYPTO.EVP_EncryptFinal_ex(context, tag, ctypes.byref(size))
    CRYPTO.EVP_CIPHER_CTX_ctrl(context, GET_GCM_TAG, TAG_BYTES, tag)
    CRYPTO.EVP_CIPHER_CTX_free(context)
    return tag.raw


def aes(key: bytes, block: bytes) -> bytes:
    context, out = CRYPTO.EVP_CIPHER_CTX_new(), ctypes.create_string_buffer(len(block))
    CRYPTO.EVP_EncryptInit_ex(context, CRYPTO.EVP_aes_128_ecb(), None, key, None)
    CRYPTO.EVP_Cipher(context, out, block, len(block))
    CRYPTO.EVP_CIPHER_CTX_free(context)
    return out.raw


def cmac(key: bytes, data: bytes) -> bytes:
    tag, size = ctypes.create_string_buffer(TAG_BYTES), ctypes.c_size_t
    inputs = key, size(len(key)), data, size(len(data))
    CRYPTO.EVP_Q_mac(None, b"CMAC", None, b"AES-128-CBC", None, *inputs, tag, size(TAG_BYTES), None)
    return tag.raw


def id_of(node: Node) -> int:
    return ("server", "site", "upper").index(node.kind) << 14 | int(node.index)


class Datagram(NamedTuple):
    sender: int
    to: int
    life: int
    fingerprint: int
    sent: int
    boot: int
    messages: list[Message]
    shard: int = 0
    raw: bytes = b""

    def unsealed(self, count: int = 0) -> bytes:
        """All but its tag."""
        names = self.sender, self.to, NOBODY, 0, self.life, self.fingerprint
        data = ENVELOPE.pack(0x1140, 40, *names, self.sent, self.boot, count, self.shard << 24)
        for number, (kind, payload) in enumerate(self.messages, 1):
            more = number < len(self.messages)
            data += struct.pack(">BBH", 0x10 | more, kind, len(payload))
            data += payload + bytes(-len(payload) % 4 * more)
        return data


def parse(data: bytes) -> Datagram | None:
    if len(data) < ENVELOPE.size + 4 + TAG_BYTES or data[:2] != b"\x11\x40":
        return None
    _, _, sender, to, _, _, life, fingerprint, sent, salt, _, last = ENVELOPE.unpack_from(data)
    messages, at, more = [], ENVELOPE.size, 1
    while more & 1 and at + 4 <= len(data) - TAG_BYTES:
        more, kind, size = struct.unpack_from(">BBH", data, at)
        messages.append((kind, data[at + 4 : at + 4 + size]))
        at += 4 + (size + 3) // 4 * 4
    return Datagram(sender, to, life, fingerprint, sent, salt - (last & 0xFFFFFF), messages, last >> 24, data)


def tap(node: Node, is_wanted: Callable[[Datagram], object], count: int = 1) -> list[Datagram]:
    """The next on its link that are wanted, in either direction."""
    heard: list[Datagram] = []
    end = time.monotonic() + PATIENCE_S
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as link:
        link.bind((node.host.name, ETH_P_ALL))
        link.settimeout(PATIENCE_S)
        while len(heard) < count:
            if time.monotonic() > end:
                raise HarnessError(f"no such datagram crossed the link of {node}")
            if (one := parse(link.recv(65536)[IP_UDP_BYTES:])) and is_wanted(one):
                heard.append(one)
    return heard


def hand_to(node: Node, *datagrams: bytes) -> None:
    """From its own host, so that they reach it through any cut."""
    with node.host.inside(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        for datagram in datagrams:
            out.sendto(datagram, (node.host.address, node.port))


class FaultySite:
    def __init__(self, pool: Pool, site: Node) -> None:
        """Of a pool that runs, and has the keys that it began with. It may be a DU's upper node too."""
        epoch = re.findall(r"epoch_ns: (\d+)", (site.folder / "network.yaml").read_text())[0]
        secret = bytes.fromhex((ROOT / "keys" / f"site-{site.index}").read_text())
        self.key = hmac.digest(secret, f"epoch {epoch}".encode(), "sha256")[:16]
        self.fingerprint = tap(pool.upper, lambda one: one.fingerprint)[0].fingerprint
        self.pool, self.id, self.life, self.boot, self.count = pool, id_of(site), 1000, 12345, 0

    def air_ns(self) -> int:
        return int((time.time() - self.pool.epoch_s) / TIME_SCALE * 1e9)

    def seal(self, datagram: Datagram) -> bytes:
        self.count += 1
        data = datagram.unsealed(self.count)
        start = datagram.sender, datagram.life, datagram.boot
        subkey, cover = (cmac(self.key, struct.pack(">BcHIQ", block, b"G", *start)) for block in (1, 2))
        return data + aes(cover, gmac(subkey, struct.pack(">IQ", 0, self.count), data))

    def to(self, node: Node, *messages: Message) -> Datagram:
        own = self.life, self.fingerprint, self.air_ns(), self.boot
        return Datagram(self.id, id_of(node), *own, list(messages))

    def send(self, node: Node, *messages: Message) -> None:
        hand_to(node, self.seal(self.to(node, *messages)))
