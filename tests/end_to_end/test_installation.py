"""Builds the Debian package, and uses its contents from a temporary directory."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from process_cluster import find_node_processes

REPOSITORY = Path(__file__).resolve().parents[2]
SHORT_SCENARIO = """
    run = { duration_s = 4, warmup_s = 0 }
    shells = [{ satellites = 300, planes = 20 }]
    gateways = [{ lat_deg = 41, lon_deg = -8 }]
    populations = [{ count = 37, area = { lat_deg = 41, lon_deg = -8, radius_km = 10 } }]
"""


def run_command(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=900, **options)
    assert result.returncode == 0, result.stdout[-4000:] + result.stderr[-4000:]
    return result.stdout


@pytest.fixture(scope="module")
def package(program, tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", program.parent / "CPackConfig.cmake", "-B", directory)
    (path,) = directory.glob("*.deb")
    return path


@pytest.fixture
def prefix(package, tmp_path):
    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    return tmp_path / "root/usr"


def test_package_has_the_program_version_and_dependencies(package, prefix):
    version = run_command("dpkg-deb", "--field", package, "Version")
    assert run_command(prefix / "bin/skylease", "--version") == f"skylease {version}"

    depends = run_command("dpkg-deb", "--field", package, "Depends")
    names = {entry.split()[0] for entry in re.split("[,|]", depends)}
    assert "libtimezonemap-data" in names
    headers = run_command("objdump", "--private-headers", prefix / "bin/skylease")
    assert "libboost_url" not in headers  # Each node would pay for it.
    headers += run_command("objdump", "--private-headers", *prefix.glob("lib/skylease/*.so"))
    libraries = re.findall(r"NEEDED\s+(\S+)", headers)
    assert any("libboost_url" in library for library in libraries)
    for library in libraries:
        owners = run_command("dpkg-query", "--search", f"*/{library}").splitlines()
        # A dependency can name a virtual package, which extends the name of its provider.
        prefixes = tuple(line.split(":")[0] for line in owners)
        assert any(name.startswith(prefixes) for name in names), library


def test_run_without_arguments_runs_the_bundled_demo(prefix, tmp_path):
    # A short scenario stands in for the 60 s demo, which must load from where it is installed.
    demo = prefix / "share/skylease/scenarios/demo.toml"
    run_command(prefix / "bin/skylease", "validate", demo)
    demo.write_text(SHORT_SCENARIO)
    run_command(prefix / "bin/skylease", "run", cwd=tmp_path)
    (report,) = tmp_path.glob("output/demo-*/report.json")
    assert json.loads(report.read_text())["user_count"] == 37

    demo.unlink()
    result = subprocess.run([prefix / "bin/skylease", "run"], capture_output=True, text=True)
    assert result.returncode == 2 and str(demo) in result.stderr


def test_installed_launcher_runs_the_static_node_program(prefix, tmp_path):
    node_program = prefix / "lib/skylease/skylease-node"
    assert "NEEDED" not in run_command("objdump", "--private-headers", node_program)
    # ET_DYN, so that the kernel randomizes the addresses of its code.
    assert node_program.read_bytes()[16] == 3
    result = subprocess.run([node_program, "--help"], capture_output=True, text=True)
    assert result.returncode == 2 and "only a launcher" in result.stderr

    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SHORT_SCENARIO)
    output_directory = tmp_path / "out"
    command = [prefix / "bin/skylease", "run", scenario, "--output", output_directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        programs = {}
        while launcher.poll() is None and not {"gateway-0", "controller-0"} <= programs.keys():
            with contextlib.suppress(OSError):
                for name, pid in find_node_processes(output_directory).items():
                    programs[name] = Path(f"/proc/{pid}/exe").readlink()
    assert programs["gateway-0"] == node_program
    assert programs["controller-0"] == prefix / "bin/skylease"


def test_package_has_the_client_and_the_files_for_operators(prefix):
    client_directory = prefix / "lib/python3/dist-packages"
    script = "import skylease; print(skylease.__file__)"
    output = run_command(sys.executable, "-c", script, env={"PYTHONPATH": client_directory})
    assert output.startswith(str(client_directory))

    monitoring_directory = prefix / "share/skylease/monitoring"
    (monitoring_directory / "api.token").touch(exist_ok=False)
    run_command("promtool", "check", "config", monitoring_directory / "prometheus.yml")

    unit = (prefix / "lib/systemd/system/skylease.service").read_text()
    assert (prefix / re.search(r"ExecStart=/usr/(\S+)", unit)[1]).is_file()
    user = re.search(r"User=(\S+)", unit)[1]
    assert (prefix / "lib/sysusers.d/skylease.conf").read_text().startswith(f"u {user} ")

    documents = prefix / "share/doc/skylease"
    pages = re.findall(r"\((docs/[\w-]+\.md)", (documents / "README.md").read_text())
    assert pages and all((documents / page).is_file() for page in [*pages, "CHANGELOG.md"])


@pytest.fixture
def list_target_packages(tmp_path):
    """Runs the installation steps of `make` targets with stubs of a machine without packages."""
    shutil.copy("/bin/false", tmp_path / "dpkg-query")
    shutil.copy("/bin/true", tmp_path / "systemctl")
    shutil.copy("/bin/echo", tmp_path / "apt-get")
    shutil.copy("/usr/bin/env", tmp_path / "sudo")
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}

    def list_packages(*targets):
        recipe = run_command("make", "--dry-run", *targets, cwd=REPOSITORY, env=environment)
        steps = "\n".join(re.findall("^scripts/install-packages.*", recipe, re.MULTILINE))
        output = run_command("bash", "-ec", steps, cwd=REPOSITORY, env=environment)
        return set(" ".join(re.findall("--no-install-recommends (.*)", output)).split())

    return list_packages


def test_each_target_installs_only_its_packages(list_target_packages):
    run_packages = list_target_packages("run")
    assert {"g++", "libtimezonemap-data"} <= run_packages
    assert not run_packages & {"chromium", "clang-tidy-16", "eslint", "prometheus"}
    assert run_packages | {"chromium", "dpkg-dev", "spin"} <= list_target_packages("test")
    assert list_target_packages("packages") == list_target_packages("test", "lint", "fuzz", "bench")
