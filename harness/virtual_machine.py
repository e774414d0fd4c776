"""Runs a command as root under one of Debian's kernels, in a QEMU guest without a network.

The guest sees the host's files and working directory. Its changes to them are discarded.
"""

import argparse
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

KERNEL_CACHE_DIRECTORY = Path(__file__).resolve().parent.parent / "build/kernels"
BOOT_MODULES = ("virtio_pci", "virtio_blk", "9pnet_virtio", "9p", "overlay", "crc32c_generic",
                "ext4", "fuse")
SCRATCH_DISK_BYTES = 64 << 30
KVM_PROBE_TIMEOUT_SECONDS = 10


def read_output(*command: str | Path) -> str:
    return subprocess.check_output(command, text=True)


def fetch_kernel(metapackage: str) -> Path:
    """Unpack the kernel that `metapackage` depends on, and return the path of its image.
    Installing the package would change what the host boots."""
    package = read_output("apt-cache", "depends", metapackage).split("Depends:")[1].split()[0]
    release = package.removeprefix("linux-image-")
    root = KERNEL_CACHE_DIRECTORY / release
    if not root.exists():
        KERNEL_CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=KERNEL_CACHE_DIRECTORY) as directory:
            subprocess.run(["apt-get", "download", "-qq", package], cwd=directory, check=True)
            unpacked_root = Path(directory, "root")
            read_output("dpkg-deb", "--extract", *Path(directory).glob("*.deb"), unpacked_root)
            if not (unpacked_root / "lib").exists():
                (unpacked_root / "lib").symlink_to("usr/lib")
            read_output("/sbin/depmod", "--basedir", unpacked_root, release)
            unpacked_root.rename(root)
    return root / f"boot/vmlinuz-{release}"


def build_initramfs(kernel_root: Path, command: list[str], output_path: Path) -> None:
    root = output_path.with_suffix(".root")
    (root / "modules").mkdir(parents=True)
    (root / "bin").mkdir()
    shutil.copy("/bin/busybox", root / "bin")
    for library in read_output("ldd", "/bin/busybox").split():
        if library.startswith("/"):
            read_output("cp", "--parents", library, root)
    shutil.copy(Path(__file__).with_name("guest_init.sh"), root / "init")
    steps = read_output("/sbin/modprobe", "--dirname", kernel_root, "--set-version",
                        kernel_root.name, "--show-depends", "--ignore-install", "--all",
                        *BOOT_MODULES).splitlines()
    modules = dict.fromkeys(step.split()[1] for step in steps if step.startswith("insmod"))
    for index, module in enumerate(modules):
        shutil.copy(module, root / f"modules/{index:02}-{Path(module).name}")
    variables = [f"{name}={value}" for name, value in os.environ.items()
                 if name.startswith("EXNODE_")]
    (root / "command").write_text("\n".join(map(shlex.join, [
        ["mkdir", "-p", "/lib/modules"],
        ["mount", "--bind", str(kernel_root / "lib/modules"), "/lib/modules"],
        ["cd", os.getcwd()],
        ["uname", "--kernel-name", "--kernel-release"],
        ["env", "PATH=/usr/sbin:/usr/bin:/sbin:/bin", "HOME=/root", "LANG=C.UTF-8", "TERM=dumb",
         "TMPDIR=/scratch", *variables, *command]])))
    names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    subprocess.run(["cpio", "--create", "--quiet", "--format=newc", "--owner=0:0", "-O",
                    output_path], input=names, text=True, cwd=root, check=True)


def make_qemu_command(kernel: Path, accelerator: str) -> list[str]:
    # QEMU emulates the AVX instructions of its "max" processor slowly.
    processor = "host" if accelerator == "kvm" else "Westmere"
    return ["qemu-system-x86_64", "-accel", accelerator, "-cpu", processor, "-nodefaults",
            "-display", "none", "-no-reboot", "-kernel", str(kernel),
            "-append", "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable no_timer_check"]


def make_clock_command(slowdown: float) -> list[str]:
    """Return the prefix of QEMU's command that makes a guest second last `slowdown` seconds.
    Otherwise an emulated cluster's heartbeats take most of the processors, and timeouts expire."""
    return ["faketime", "-m", "-f", f"+0 x{1 / slowdown}"]


def choose_accelerator(kernel: Path) -> str:
    """Return "kvm" if `kernel` boots with it, which /dev/kvm does not prove inside another guest.
    Without a root file system the kernel panics, and QEMU exits with status 0."""
    try:
        subprocess.run([*make_qemu_command(kernel, "kvm"), "-m", "512M"], capture_output=True,
                       timeout=KVM_PROBE_TIMEOUT_SECONDS, check=True)
    except subprocess.SubprocessError:
        return "tcg"
    return "kvm"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kernel-package", default="linux-image-amd64", help="a metapackage")
    parser.add_argument("--kernel", type=lambda text: Path(text).resolve(),
                        help="an image below build/kernels/RELEASE/boot, instead of a package")
    parser.add_argument("--accelerator", choices=("kvm", "tcg"), help="default: kvm if it works")
    parser.add_argument("--clock-slowdown", type=float, default=10,
                        help="host seconds per guest second under tcg")
    parser.add_argument("--cores", type=int, default=min(8, len(os.sched_getaffinity(0))))
    parser.add_argument("--memory", default="12G")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    kernel = arguments.kernel or fetch_kernel(arguments.kernel_package)
    accelerator = arguments.accelerator or choose_accelerator(kernel)
    print(f"Booting {kernel.name} with accelerator {accelerator}", flush=True)
    with tempfile.TemporaryDirectory(prefix="exnode-guest-") as directory:
        build_initramfs(kernel.parent.parent, arguments.command, Path(directory, "initramfs"))
        read_output("/sbin/mkfs.ext4", "-q", "-E", "lazy_journal_init", Path(directory, "disk"),
                    f"{SCRATCH_DISK_BYTES >> 10}k")
        subprocess.run([
            *(make_clock_command(arguments.clock_slowdown) if accelerator == "tcg" else []),
            *make_qemu_command(kernel, accelerator), "-smp", str(arguments.cores),
            "-m", arguments.memory, "-initrd", "initramfs", "-serial", "stdio",
            "-serial", "file:status", "-drive", "file=disk,format=raw,if=virtio,cache=unsafe",
            "-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"
        ], stdin=subprocess.DEVNULL, cwd=directory, check=True)
        status = Path(directory, "status").read_text().strip()
    if not status.isdigit():
        sys.exit("the guest stopped before its command returned")
    return int(status)


if __name__ == "__main__":
    sys.exit(main())
