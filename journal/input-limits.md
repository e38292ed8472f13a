# Limits that apply while a file is read

## Problem

A file may have 256 MiB, and the readers checked most limits after they had stored everything. With 1 GiB of data segment, five inputs exhausted the memory: a cell of
52 million names, a header of 250 MiB, 1.9 million invalid rows, nested GML, and a topology with 19.7 million JSON strings. The last was below every stated limit.

## Decisions

| Reader | Rule | Why not otherwise |
| --- | --- | --- |
| CSV | A row has at most 1 MiB, checked after each 64 KiB that libcsv has read | A limit for each cell leaves 16,384 long cells. The `members` of a host need several 100 KiB |
| Tunnel tables | Rows are converted as they arrive, and reading ends at 1,000 invalid ones | The table of cells took 13 strings for each row before any check |
| Link tables | Each row's ends and values are checked before the next is read | That reads the values twice. Titles in ASCII now skip ICU, so 20,000 links take 1.2 s of CPU time instead of 2.1 s (`-O1`, two runs each) |
| GML | A first pass counts depth, nodes, edges and attributes, and stores nothing | Counting while building stores 2 million edges before it refuses the next |
| GraphML | The characters `<` and `=` are counted before pugixml builds its tree | pugixml has no limits of its own |
| Topology JSON | The parser's callback decodes one router or link, and discards it and every annotation | A lower limit on values would refuse the documented million links. The callback is quadratic only if the array keeps its elements |

A first version of the callback kept the elements of a document that is an array, and the parser copied a string of 250 MiB several times before any callback. Both
now have their own check.

## What remains

A file within all limits needs memory in proportion to its rows. So does a table whose rows are well-formed but name routers that the network lacks, since
`apply` reads its file before it asks the network.
