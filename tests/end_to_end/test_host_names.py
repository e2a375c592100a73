"""Machines whose `address` is a name that vanishes, changes or is known to only one of them."""

import shutil
import subprocess
import time

import pytest

from lasting_cluster import SUBNET, Cluster, start_hosts
from process_cluster import wait_until

# Resolves NAME.test to the content of the file $NAME_DIRECTORY/NAME.test.
RESOLVER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  __typeof__(getaddrinfo)* next = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || !strstr(name, ".test")) return next(name, service, hints, result);
  char path[4096], address[64];
  snprintf(path, sizeof path, "%s/%s", getenv("NAME_DIRECTORY"), name);
  FILE* file = fopen(path, "r");
  if (!file) return EAI_NONAME;
  const int count = fscanf(file, "%63s", address);
  fclose(file);
  return count == 1 ? next(address, service, hints, result) : EAI_NONAME;
}
"""


@pytest.fixture
def names(tmp_path, monkeypatch):
    """Returns the directory with the address of each name."""
    library = tmp_path / "resolver.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library],
                   input=RESOLVER_SOURCE, text=True, check=True)
    directory = tmp_path / "names"
    directory.mkdir()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("NAME_DIRECTORY", str(directory))
    return directory


def test_cluster_follows_the_name_of_a_replaced_machine(make_hosts, names, tmp_path, monkeypatch):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    scenario = edge.up_arguments[0]
    scenario.write_text(scenario.read_text().replace(f"{SUBNET}.14", "c.test"))
    (names / "c.test").write_text(f"{SUBNET}.14")
    start_hosts(hosts)

    hosts["c"].run_command("down")
    shutil.rmtree(hosts["c"].directory)
    (names / "c.test").unlink()
    edge.run_command("down")
    edge.start_cluster()
    (tmp_path / "cells.csv").write_text("name,lat,lon\nharbour,0,10.05\n")
    edge.run_command("apply", "--cells", tmp_path / "cells.csv")

    (names / "c.test").write_text(f"{SUBNET}.24")
    hosts["c"].start_cluster("--peer", f"{SUBNET}.12")
    edge.wait_until_healthy()
    wait_until(lambda: not hosts["a"].get_status()["nodes_down"])

    own_names = shutil.copytree(names, tmp_path / "own-names")
    (own_names / "d.test").write_text(f"{SUBNET}.15")
    monkeypatch.setenv("NAME_DIRECTORY", str(own_names))
    arguments = ["d" if argument == "a" else argument for argument in hosts["a"].up_arguments]
    with Cluster(edge.program, tmp_path / "d") as joining:
        assert "has no IPv4 address" in joining.read_error("up", *arguments, "--join", "d.test")
    assert "was not added" in edge.read_error("retire-host", "d")
