# A snapshot could record the wrong location of a staged extent

An independent model tester suspected this from reading. It was not seen in a running server.

A snapshot encodes extents after it has released the group's lock. If `InstallStaged` replaced an equal extent meanwhile,
it swapped the two locations, and the snapshot stored the staged extent with the replaced one. A replay would then install
a location whose segment was freed. The installation now leaves the staged handle unchanged.

Test: `installation_keeps_the_location_in_a_snapshot_of_the_staged_extents`. It costs one allocation per replaced extent.
