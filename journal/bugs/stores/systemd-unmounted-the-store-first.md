# A shutdown could unmount the store before the notice

**Found by** a model testing the operator's tools. `systemd-analyze` gave the order, and a script did the unmount. No real shutdown was run.

**Cause.** The unit had no order against network mounts. **Fix.** It has `After=remote-fs.target`, and the manual names `RequiresMountsFor` for other mounts.

**Cost.** At boot the agent waits for network mounts. Admins must install the unit again.

**Test.** `the_systemd_unit_stops_before_network_mounts` only reads the unit.
