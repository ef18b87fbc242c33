# trims-4: a size limit that is lowered during an upgrade gets no marks

Found by the test of trims. An idle log kept 240,000 bytes with a limit of 50,000.

Marks need cluster version 3, and a rise of the version is no input of a replica. A leader that lacks marks now polls the version every
10 s until it may add them. The test is `TestIdleLeaderRequestsMarksOnceTheClusterVersionAllowsThem`.
