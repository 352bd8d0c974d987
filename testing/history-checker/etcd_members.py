"""An etcd cluster of three members, whose links to each other pass through proxies that can stall or delay them.

Its clients use TLS, without which a relay does not read all members at once.
"""

import asyncio
import contextlib
import functools
import re
import subprocess
import threading

from support import TWINLOG

CLIENT_PORT, PEER_PORT, PROXY_PORT, MEMBER_COUNT = 17610, 17620, 17630, 3


class EtcdMembers:
    """A part of FaultCluster."""

    # The members that exchange nothing with any other, and the delay of each chunk that a member sends or receives.
    isolated_members, member_delays_s = (), {}

    def list_etcd_addresses(self):
        return [f"{self.host}:{CLIENT_PORT + index}" for index in range(MEMBER_COUNT)]

    def start_etcd_member(self, index):
        tls_directory = self.directory / "etcd-tls"
        if not tls_directory.exists():
            for arguments in (["init"], ["issue", "--name", "etcd", "--role", "witness", "--host", self.host]):
                subprocess.run([TWINLOG, "tls", *arguments, "--dir", tls_directory], check=True, capture_output=True)
            threading.Thread(target=asyncio.run, args=[self.serve_etcd_proxies()], daemon=True).start()
        name, client_url = f"etcd-{index}", "https://" + self.list_etcd_addresses()[index]
        peer_urls = [f"http://{self.host}:{PROXY_PORT + member}" for member in range(MEMBER_COUNT)]
        flags = {
            "name": name,
            "data-dir": self.directory / name,
            "listen-client-urls": client_url,
            "advertise-client-urls": client_url,
            "cert-file": tls_directory / "etcd.pem",
            "key-file": tls_directory / "etcd-key.pem",
            "listen-peer-urls": f"http://{self.host}:{PEER_PORT + index}",
            "initial-advertise-peer-urls": peer_urls[index],
            "initial-cluster": ",".join(f"etcd-{member}={url}" for member, url in enumerate(peer_urls)),
        }
        self.start_process(name, ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())], {"GOMAXPROCS": "2"})
        self.store_flags = ["--witness-backend", "etcd", "--witness-endpoints", ",".join(self.list_etcd_addresses())]
        self.store_flags += ["--witness-tls-ca", tls_directory / "ca.pem"]

    async def serve_etcd_proxies(self):
        servers = [
            await asyncio.start_server(functools.partial(self.forward_connection, index), self.host, PROXY_PORT + index)
            for index in range(MEMBER_COUNT)
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    async def forward_connection(self, index, reader, writer):
        """Each request with Raft messages names the peer URL of its sender. Members reuse connections, so any chunk can name it."""
        members = {index}

        async def copy_chunks(source, destination):
            with contextlib.closing(destination), contextlib.suppress(OSError):
                while chunk := await source.read(1 << 16):
                    if match := re.search(rb"X-Peerurls: http://[\d.]+:(\d+)", chunk):
                        members.add(int(match[1]) - PROXY_PORT)
                    await asyncio.sleep(max(self.member_delays_s.get(member, 0) for member in members))
                    while members.intersection(self.isolated_members):
                        await asyncio.sleep(0.02)
                    destination.write(chunk)
                    await destination.drain()

        with contextlib.closing(writer), contextlib.suppress(OSError):
            member_reader, member_writer = await asyncio.open_connection(self.host, PEER_PORT + index)
            await asyncio.gather(copy_chunks(reader, member_writer), copy_chunks(member_reader, writer))

    def split_etcd(self, names, nodes, duration_s):
        """Isolates one member or all. The processes of names reach either every member, or only the isolated ones."""
        members, cut = self.random.choice([[0], [1], [2], [0, 1, 2], [0, 1, 2]]), {"cut": True}
        others = [address for index, address in enumerate(self.list_etcd_addresses()) if index not in members]
        reaches_majority = bool(others) and self.random.random() < 0.5
        rule = {"remotes": others, "outbound": cut, "inbound": cut}
        rules = [(name, "links", rule) for name in names if others and not reaches_majority]
        if not self.acquire_etcd_links(members, {}):
            return
        self.hold_rules("split_store", rules, duration_s, witnessless_nodes=[] if reaches_majority else list(nodes))
        self.isolated_members = ()

    def delay_etcd_member(self, duration_s):
        delays_s = {self.random.randrange(MEMBER_COUNT): self.random.choice([0.005, 0.05, 0.3])}
        if self.acquire_etcd_links((), delays_s):
            self.hold_rules("delay_member", [], duration_s, delays_s=delays_s)
            self.member_delays_s = {}

    def acquire_etcd_links(self, isolated_members, member_delays_s):
        """Starts a fault of the links, unless they have one."""
        with self.lock:
            is_free = not (self.isolated_members or self.member_delays_s)
            if is_free:
                self.isolated_members, self.member_delays_s = isolated_members, member_delays_s
            return is_free
