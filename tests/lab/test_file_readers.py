"""A reader uses a value or names it as ignored, refuses no ordinary file, and needs bounded memory."""
import gzip
import json
import resource
import zipfile

import pytest

from lab_harness import make_link, make_ring, make_topology, run_pomona
from test_import_export import list_tunnels


@pytest.fixture
def import_file(tmp_path):
    """A function that imports a text, and returns the links and the output. A refusal has no links."""
    def import_text(text, *options, extension="csv"):
        path, output = tmp_path / f"input.{extension}", tmp_path / "topology.json"
        path.write_text(text, encoding="utf-8")
        result = run_pomona("topology", "import", path, "--output", output, *options, expected_status=None)
        assert result.returncode in (0, 2), result.stderr
        links = [] if result.returncode else json.loads(output.read_text())["links"]
        return links, result.stdout + result.stderr
    return import_text


@pytest.mark.parametrize("text, options", [
    ("Backbone links,Planning,January\nA,B,Capacity\nx,y,100G\n", ()),
    ("A,Z,Capacity,2027 forecast\nx,y,100G,1\n", ()),
    ("Links,January\nA,B\nx,y\n", ("--column", "a=A", "--column", "b=B", "--default-capacity", "100G")),
    ("A,B\nA,B\n", ("--default-capacity", "100G")),
    ("A End,Z End,Device Z,Capacity\u00b9\nNAN,PAR,mx480,100G\n", ()),
    ("Node A,Node Z,Capacity\nx,y,100G\n", ()),
    ("From,To,Capacity (Gbit/s),Delay (µs)\nx,y,100,5\n", ()),
    ("From,To,Capacity\u00a0\u2013 Gb/s,Latency (msec)\nx,y,100,5\n", ()),
    ("Откуда,Куда,Длина,Ёмкость\nx,y,1200,100\n",
     ("--column", "a=откуда", "--column", "b=Куда", "--column", "capacity_gbps=Ёмкость")),
])
def test_import_reads_an_ordinary_header(import_file, text, options):
    links, output = import_file(text, *options)
    assert [link["capacity_mbps"] for link in links] == [100_000], output


@pytest.mark.parametrize("text, expected_error", [
    ("from,to\nx,y\nx,TBD\n", 'row 3: the end "TBD" is a placeholder'),
    ("from,to\n#N/A,y\n", 'row 2: the end "#N/A" is a placeholder'),
    ("den,phx\nfrom,to\nlax,phx\n", 'row 1: the link "den, phx" is above the header'),
    ("from,to,srlgs\nx,y,1.23457E+11\n", "format its column as text"),
    ("from,to,metric,metric\nx,y,10,20\n", "row 2: two columns with one title have different values"),
    ("from,to,from,to\nx,y,x,z\n", 'row 2: the second column "to" names a third router'),
    ("from,to,capacty_gbps\nx,y,100\n", "resembles capacity_gbps;"),
    ("from,to,Capacity (GBps)\nx,y,100\n", "if it has that meaning and unit"),
    pytest.param("from,to\n" + "".join(f"hub,r{index}\n" for index in range(257)),
                 "row 258: hub has more than 256 links", id="star"),
    pytest.param("from,to,srlgs\nx,y," + " ".join(f"s{index}" for index in range(3000)),
                 "row 2: the link has more than 64 SRLGs", id="srlgs"),
])
def test_import_refuses_what_it_would_misread(import_file, text, expected_error):
    links, output = import_file(text)
    assert not links and expected_error in output


def test_import_lists_skipped_rows_and_columns_of_other_units(import_file):
    text = "den,dfw\nFrom,To,Capacity,Reservable (%),Cost ($)\nx,y,400,80,9000\n"
    [link], output = import_file(text, "--capacity-unit", "G")
    assert (link["reservable_mbps"], link["metric"]) == (400_000, 10)
    assert 'row 1 "den, dfw"' in output and '"Reservable (%)", "Cost ($)"' in output


def test_import_pairs_directions_whatever_their_port_names(import_file):
    text = "from,to,name,capacity\nx,y,et-0,1G\ny,x,et-0,1G\ny,z,et-1,1G\nz,y,et-2,\n"
    links, output = import_file(text, "--directed")
    assert [link["name"] for link in links] == ["et-0", "et-1"]
    assert "the first name (1: row 4 and row 5)" in output and "from their reverse (1: row 5)" in output


@pytest.mark.parametrize("title_row, options, expected_delays_us", [
    (",,A to Z,,,Z to A", (), (490, 980)),
    (",,east (from a to z),,,west (from z to a)", (), (490, 980)),
    (",,Z-A,,,A-Z\n# Source: planning", (), (980, 490)),
    (",,east,,,west", ("--reverse-columns",), (490, 980)),
])
def test_import_reads_a_column_for_each_direction(import_file, title_row, options, expected_delays_us):
    text = (f"{title_row}\nNode A,Node Z" + ",Distance (km),Capacity,SRLG" * 2
            + "\nx,y,100,1G,river,200,,rail\ny,z,50,1G,,,,\nz,x,50,1G,,5.0E+01,1000M,\n")
    (asymmetric, *symmetric), output = import_file(text, *options)
    assert (asymmetric["delay_us"], asymmetric["b_to_a"]["delay_us"]) == expected_delays_us, output
    assert (asymmetric["b_to_a"]["capacity_mbps"], sorted(asymmetric["srlgs"])) == (1000, ["rail", "river"])
    assert [(link["delay_us"], "b_to_a" in link) for link in symmetric] == [(245, False)] * 2


@pytest.mark.parametrize("name, options", [("links.xlsx", ()), ("links.xlsx", ("--format", "csv")),
                                           ("links.xml", ())])
def test_import_names_a_workbook(tmp_path, name, options):
    with zipfile.ZipFile(tmp_path / name, "w") as archive:
        archive.writestr("xl/worksheets/sheet1.xml", "<worksheet/>")
    result = run_pomona("topology", "import", tmp_path / name, "--output", tmp_path / "topology.json",
                        *options, expected_status=2)
    assert "is a workbook" in result.stderr and "as CSV" in result.stderr and "--" not in result.stderr


TUNNEL_HEADER = "name,from,to,bandwidth,exclude_srlgs\n"


@pytest.mark.parametrize("name, prefix, repeated_text, repeat_count, suffix, expected_error", [
    ("tunnels.csv", TUNNEL_HEADER + "t,a,b,1,", " x", 10_000_000, "", "limit of 1 MiB"),
    ("tunnels.csv", TUNNEL_HEADER, "t,a,b,x\n", 1_900_000, "", "limit of 1000 invalid rows"),
    ("links.csv", "", "x", 60_000_000, "", "limit of 1 MiB"),
    ("links.csv", "from,to\n", "x,y\n", 1_900_000, "", "x has more than 256 links"),
    ("links.gml", "graph [", "a[", 10_000_000, "", "limit of 32 levels"),
    ("links.gml", "graph [", "node[]", 4_000_000, "]", "limit of 100000 routers"),
    ("links.graphml", "<graphml>", "<a>", 10_000_000, "", "limit of 10000000 XML tags"),
    ("links.graph", "NODES 5000000\nlabel x y\n", "a 0 0\n", 5_000_000, "", "limit of 100000 routers"),
    ("topology.json", '{"links":[{"srlgs":[', '"x",', 5_000_000, '"x"]}]}', "limit of 1000 values"),
    ("topology.json", '{"notes":[', '"x",', 5_000_000, '"x"],"links":[]}', "routers: the field is required"),
], ids=lambda value: str(value)[:12])
def test_a_limit_applies_while_a_file_is_read(tmp_path, name, prefix, repeated_text, repeat_count, suffix,
                                              expected_error):
    def limit_memory():
        resource.setrlimit(resource.RLIMIT_DATA, (256 << 20, 256 << 20))
    path = tmp_path / name
    path.write_bytes(gzip.compress((prefix + repeated_text * repeat_count + suffix).encode(), 1))
    command = {"tunnels.csv": ("apply", path, "--dry-run"),
               "topology.json": ("workload", "generate", path, "--output", tmp_path / "output")}.get(
        name, ("topology", "import", path, "--output", tmp_path / "output"))
    result = run_pomona(*command, expected_status=2, preexec_fn=limit_memory)
    assert expected_error in result.stderr


def test_import_ignores_planar_coordinates(import_file):
    text = """graph [ node [ id 0 lat 10 lon 20 ] node [ id 1 lat 400 lon 850 ]
                      edge [ source 0 target 1 length_km 100 ] ]"""
    [link], output = import_file(text, extension="gml")
    assert link["delay_us"] == 490 and "All coordinates are ignored" in output


def test_a_topology_file_is_checked_against_its_limits(tmp_path):
    path = tmp_path / "topology.json"
    star = make_topology([make_link("hub", f"r{index}") for index in range(257)])
    for text, expected_error in ((json.dumps(star), "hub has more than 256 links"),
                                 ('{"links":[],"routers":[' + "{}," * 100_000 + "{}]}", "100001 entries"),
                                 ('{"notes":[' + "0," * 20_000_000 + "0]}", "more than 20000000 values")):
        path.write_text(text)
        result = run_pomona("workload", "generate", path, "--output", tmp_path / "output", expected_status=2)
        assert expected_error in result.stderr


def test_a_host_above_the_header_is_refused(tmp_path):
    (tmp_path / "ring.json").write_text(json.dumps(make_ring()))
    (tmp_path / "hosts.csv").write_text("east,127.0.0.1\nhost,address\nwest,127.0.0.2\n")
    result = run_pomona("config", "generate", "ring.json", "--hosts", "hosts.csv", "--output", "network",
                        cwd=tmp_path, expected_status=2)
    assert "above the header" in result.stderr


def test_apply_reads_units_in_titles_and_refuses_misspelled_aliases(ring, tmp_path):
    table = tmp_path / "table.csv"
    for title in ("max_dely", "max_dealy", "max_latncy_ms", "Max delay (sec)"):
        table.write_text(f"name,from,to,bandwidth,{title}\nt,r0,r1,1G,5ms\n")
        assert "resembles max_" in ring.run("apply", table, expected_status=2).stderr
    table.write_text("name,from,to,Bandwidth (Mbit/s),Max Delay (msec)\nt,r0,r1,20,5\n")
    ring.run("apply", table)
    tunnel = list_tunnels(ring)["r0/t"]
    assert (tunnel["bandwidth_mbps"], tunnel["max_delay_us"]) == (20, 5000)


def test_apply_refuses_a_label_that_two_routers_may_have_had(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("hub", "Columbus"), make_link("hub", "Columbus-2")]))
    table = tmp_path / "table.csv"
    table.write_text("name,from,to,bandwidth\nt,hub,Columbus?,1G\n")
    assert "Columbus or Columbus-2" in lab.run("apply", table, expected_status=2).stderr
    table.write_text("name,from,to,bandwidth\nt,hub,Columbus?,1G\nu,hub,Columbus 2,1G\n")
    lab.run("apply", table)


def test_apply_tells_a_title_from_a_tunnel_by_the_routers(ring, tmp_path):
    table = tmp_path / "table.csv"
    for first_row, expected_status in (("first,r2,r3,2027", 2), ("Report,Orders,Year,2027", 0)):
        table.write_text(f"{first_row}\nname,from,to,bandwidth\nt,r0,r1,1\n")
        assert "above the header" in ring.run("apply", table, expected_status=expected_status).stderr
