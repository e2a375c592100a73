"""`--tls-certificate` and `--tls-key`."""

import json
import socket
import ssl
import subprocess
from urllib.parse import urlsplit

import pytest

import skylease
from lasting_cluster import Cluster, write_scenario
from process_cluster import wait_until


def create_certificate(directory, name):
    """Returns the paths of a self-signed certificate for `localhost`, and of its key."""
    paths = directory / f"{name}.crt", directory / f"{name}.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
         "-nodes", "-subj", f"/CN={name}", "-addext", "subjectAltName=DNS:localhost",
         "-out", paths[0], "-keyout", paths[1]], check=True, capture_output=True)
    return paths


@pytest.fixture
def cluster(program, tmp_path):
    certificate, key = create_certificate(tmp_path, "server")
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path),
                 "--tls-certificate", certificate, "--tls-key", key) as started:
        started.start_cluster()
        yield started


def get_port(cluster):
    url = urlsplit(json.loads((cluster.directory / "api.json").read_text())["url"])
    assert url.scheme == "https"
    return url.port


def exchange_bytes(cluster, certificate, request):
    context = ssl.create_default_context(cafile=certificate)
    with context.wrap_socket(socket.create_connection(("127.0.0.1", get_port(cluster)), 30),
                             server_hostname="localhost", suppress_ragged_eofs=False) as stream:
        stream.sendall(request)
        return stream.makefile("rb").read()


def test_api_streams_and_dashboard_work_only_over_verified_tls(cluster, tmp_path):
    client = cluster.connect_client()
    terminal = client.create_terminal(0, 10)
    assert terminal.request_admission(128_000).admission == "admitted"
    client.create_terminals({"lat_deg": 0, "lon_deg": 10} for _ in range(3000))
    assert len(list(client.list_terminals())) == 3001

    certificate, token = tmp_path / "server.crt", cluster.directory / "api.token"
    port = get_port(cluster)
    url = f"https://localhost:{port}"
    assert skylease.Client(url, token, ca_file=certificate).get_status().serving
    with pytest.raises(ssl.SSLCertVerificationError):
        skylease.Client(url, token).get_status()
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        skylease.Client(f"https://127.0.0.1:{port}", token, ca_file=certificate).get_status()
    with pytest.raises(OSError):
        skylease.Client(f"http://127.0.0.1:{port}", token).get_status()

    two_requests = b"GET /healthz HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\nConnection: close\r\n\r\n"
    response = exchange_bytes(cluster, certificate, two_requests)
    assert response.count(b"HTTP/1.1 200") == 2 and response.endswith(b"</html>\n")
    with socket.create_connection(("127.0.0.1", port), 30) as idle:
        assert b"incomplete after 5 s" in exchange_bytes(cluster, certificate, b"GET / HT")
        assert idle.recv(1) == b""


def test_renewed_certificate_is_used_once_its_key_matches(cluster, tmp_path):
    old_certificate = tmp_path / "old.crt"
    old_certificate.write_bytes((tmp_path / "server.crt").read_bytes())
    client = cluster.connect_client()
    certificate, key = create_certificate(tmp_path, "renewed")
    certificate.replace(tmp_path / "server.crt")
    log_path = cluster.directory / "logs/launcher.log"
    wait_until(lambda: "keeping the previous certificate" in log_path.read_text())
    assert b" 200 " in exchange_bytes(cluster, old_certificate, b"GET /healthz HTTP/1.0\r\n\r\n")
    key.replace(tmp_path / "server.key")

    def is_renewed():
        try:
            return client.get_status().serving
        except ssl.SSLCertVerificationError:
            return False

    wait_until(is_renewed)


def test_bad_files_are_named_before_any_node_starts(program, tmp_path):
    certificate, key = create_certificate(tmp_path, "server")
    other_key = create_certificate(tmp_path, "other")[1]
    with Cluster(program, tmp_path / "state") as cluster:
        def read_error(*options):
            return cluster.read_error("up", write_scenario(tmp_path), *options)

        assert "requires --tls-key" in read_error("--tls-certificate", certificate)
        assert "a PEM certificate" in read_error("--tls-certificate", key, "--tls-key", key)
        options = "--tls-certificate", certificate, "--tls-key"
        assert "expected the unencrypted PEM key" in read_error(*options, other_key)
        assert "missing.key" in read_error(*options, tmp_path / "missing.key")
        key.chmod(0o644)
        assert "expected 0600" in read_error(*options, key)
