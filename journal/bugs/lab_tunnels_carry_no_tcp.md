# lab_tunnels_carry_no_tcp
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Also covers:** `lab_hosts_drop_tcp_with_offloaded_checksums`.
- **Trigger:** a TCP connection between two hosts of a lab.
- **Symptom:** every segment arrives with a wrong checksum.
- **Cause:** a veth interface leaves checksums to the device, and the userspace datapath does not complete them.
- **Fix:** the lab turns that offload off, and the manual's steps name the offloads.
- **Test:** `test_a_tcp_transfer_survives_a_drain_a_cut_and_restarts`.
