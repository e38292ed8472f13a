"""Helpers of the scripts that need an own certificate authority. They need the program openssl."""
import subprocess
import time

HOSTS = {f"h{index + 1}": (f"127.0.0.{index + 2}", router) for index, router in enumerate("abcd")}
YEAR_S = 365 * 86400


def run_openssl(directory, *arguments):
    subprocess.run(["openssl", *arguments], cwd=directory, check=True, capture_output=True)


def format_time(offset_s):
    return time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + offset_s))


def issue_certificate(directory, name, issuer=None, address=None, start_s=-YEAR_S, end_s=YEAR_S):
    """Write NAME.crt and NAME.key, and return their texts. Without address, it is an authority."""
    (directory / "index.txt").write_text("")
    extension = f"subjectAltName=IP:{address}" if address else "basicConstraints=critical,CA:TRUE"
    (directory / "ca.cnf").write_text(
        "[ca]\ndefault_ca=own\n[own]\ndatabase=index.txt\nnew_certs_dir=.\nrand_serial=yes\n"
        f"default_md=sha256\npolicy=policy\n[policy]\ncommonName=supplied\n[extensions]\n{extension}\n")
    run_openssl(directory, "req", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.csr")
    signer = ["-cert", f"{issuer}.crt"] if issuer else ["-selfsign"]
    run_openssl(directory, "ca", "-batch", "-notext", "-config", "ca.cnf", "-extensions", "extensions",
                *signer, "-keyfile", f"{issuer or name}.key", "-in", f"{name}.csr", "-out", f"{name}.crt",
                "-startdate", format_time(start_s), "-enddate", format_time(end_s))
    return (directory / f"{name}.crt").read_text(), (directory / f"{name}.key").read_text()


def store_host_certificate(deployment, host, chain_pem, key_pem, root_pem=""):
    """Follow docs/operations.md, "Certificates"."""
    secrets = deployment.directory / "network/secrets"
    (secrets / f"api-{host}.crt").write_text(chain_pem)
    (secrets / f"api-{host}.key").write_text(key_pem)
    with open(secrets / "trusted.pem", "a") as trusted:
        trusted.write(root_pem)


def check_router_file(deployment, router):
    """Return the result of `pomonad --check` for the installed file of router."""
    machine = deployment.get_machine_directory(deployment.find_key(router)[0])
    command = [deployment.binary.with_name("pomonad"), "--config", f"etc/{router}.toml", "--check"]
    return subprocess.run(command, cwd=machine, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
