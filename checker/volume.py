"""A machine's own ext4 file system, in a file, which can lose power: what was not synced is really gone."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .network import Network

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
BYTES = 8 << 30


class Volume:
    """It is mounted only inside the network's mount namespace. That takes root and loop devices."""

    def __init__(self, network: Network, folder: Path) -> None:
        self.network, self.folder, self.image = network, folder, folder.with_suffix(".ext4")
        folder.mkdir()
        self.image.touch()
        os.truncate(self.image, BYTES)
        try:
            network.shell(f"mkfs.ext4 -q -E lazy_journal_init '{self.image}'")
            self.mount()
        except subprocess.CalledProcessError as error:
            raise OSError(f"power losses need root, loop devices and mkfs.ext4: {error}") from error

    def mount(self) -> None:
        # The journal is committed only when a program asks for that.
        self.network.shell(f"mount -o loop,commit=600,noinit_itable '{self.image}' '{self.folder}'")

    @contextlib.contextmanager
    def slow(self, bytes_a_second: int) -> Iterator[None]:
        """Meanwhile its device moves only so many bytes. Nothing may be using it at the start. It needs nbdfuse."""
        device = self.image.with_suffix(".device")
        device.touch()
        self.network.shell(f"umount '{self.folder}'")
        serve = [
            "nbdkit",
            "--single",
            "--exit-with-parent",
            "--filter=rate",
            "file",
            str(self.image),
            f"rate={8 * bytes_a_second}",
        ]
        server = subprocess.Popen([*self.network.prefix(), "nbdfuse", device, "--command", *serve])
        try:
            self.network.shell(f"timeout 300 sh -c \"until [ -s '{device}' ]; do sleep 0.05; done\"")
            self.network.shell(f"mount -o loop,noinit_itable '{device}' '{self.folder}'")
            yield
        finally:
            # The device goes first. Otherwise umount would spend minutes writing what is unsynced at the slow rate.
            server.kill()
            server.wait()
            self.network.shell(f"umount --lazy '{self.folder}' || true")

    def cut_power(self) -> None:
        inside = self.network.inside(self.folder)
        descriptor = os.open(inside, os.O_RDONLY)
        try:
            # On any other file system this call would stop the real machine's disk.
            device = os.fstat(descriptor).st_dev
            backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if Path(backing.read_text().strip()) != self.image:
                raise OSError(f"{self.folder} is not mounted from {self.image}")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        """Meanwhile every write hangs, and the file system's image is whole."""
        self.network.shell(f"fsfreeze --freeze '{self.folder}'")
        try:
            yield
        finally:
            self.network.shell(f"fsfreeze --unfreeze '{self.folder}'")

    def copy(self) -> Path:
        """A block image, in which no file shows that it is a copy."""
        old = self.image.with_suffix(".old")
        with self.frozen():
            subprocess.run(["cp", "--sparse=always", self.image, old], check=True)
        return old

    def boot(self, old: Path | None = None) -> None:
        """Mounts it afresh, or an `old` image in its place, once the killed processes have let go of it."""
        self.network.shell(f"timeout 300 sh -c \"until umount '{self.folder}' 2>/dev/null; do sleep 0.05; done\"")
        if old:
            old.replace(self.image)
        self.mount()
