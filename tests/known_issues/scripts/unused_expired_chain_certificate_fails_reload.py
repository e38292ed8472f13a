"""A chain that every client accepts is refused as expired (O7, O17, H13).

Trigger: the authority's bundle ends with an expired cross-signature of its root, which no client uses.
Expected: `--check`, `--reload` and `config generate` accept it, as `pomona` and Python's ssl do.
CONTROL=1 leaves the cross-signature out.
"""
import signal

from certificate_support import (HOSTS, YEAR_S, check_router_file, format_time, issue_certificate,
                                 run_openssl, store_host_certificate)
from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology


def main():
    links = [make_link(a, b) for a, b in ["ab", "bc", "cd", "da"]]
    with Deployment(make_topology(links), HOSTS, 12600) as deployment:
        deployment.deploy()
        directory, key = deployment.directory, deployment.find_key("a")
        issue_certificate(directory, "old-root")
        root_pem = issue_certificate(directory, "root")[0]
        (directory / "index.txt").write_text("")
        run_openssl(directory, *"ca -batch -notext -config ca.cnf -extensions extensions -cert old-root.crt "
                    "-keyfile old-root.key -in root.csr -out cross.crt".split(),
                    "-startdate", format_time(-YEAR_S), "-enddate", format_time(-86400))
        chain_pem, key_pem = issue_certificate(directory, "leaf", "root", key[0])
        chain_pem += "" if is_control() else (directory / "cross.crt").read_text()
        store_host_certificate(deployment, "h1", chain_pem, key_pem, root_pem)
        generated = deployment.generate_configs(check=False)
        print("config generate:", generated.returncode, generated.stderr)
        for path in (deployment.get_machine_directory(key[0]) / "etc").rglob("api*.*"):
            path.write_text(chain_pem if path.suffix == ".crt" else key_pem)
        checked = check_router_file(deployment, "a")
        failures = deployment.reload_routers([key])
        print("--check:", checked.returncode, checked.stdout, "failed reloads:", failures)
        deployment.stop_routers([key], signal.SIGTERM)
        deployment.start_routers([key])
        print("check after a restart:", deployment.run_gate().text)
        deployment.run_cli("tunnel", "list", check=True)
        require(deployment.call_api("a", "GET", "/v1/ping")[0] == 204, "the ping failed")
        connection = deployment.open_connection("a")[0]
        connection.connect()
        require("leaf" in str(connection.sock.getpeercert()["subject"]), "a serves the old certificate")
        print("pomona and Python's ssl accept the chain")
        return generated.returncode or checked.returncode or failures


run_case(main)
