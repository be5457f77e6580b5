# `server add` planned before the first space reports

CI showed needless epochs after `server add` on a mostly occupied file system. A server counted as empty until its first
heartbeat was recorded, so the first plan had to be corrected.

From feature version 3 on, a registration includes the available bytes.

Test: `first_plan_uses_the_space_that_servers_have_registered`, which also shows the correction without them. There is no cost.
