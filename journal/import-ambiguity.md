# When an import asks

Imports succeeded with a wrong network: `Duct 1` and `Duct 2` shared the SRLG `Duct`, a table of interfaces with one row missing doubled every link, and
attributes were dropped unnamed. The rule now is that a value is used or listed, and that a guess which changes risks or capacity stops the import.

**Ignored attributes.** A list of known names would drift from the code that reads them. Instead an element marks each attribute when it is used, and the
import lists the rest.

**Spaces among SRLGs.** The manual allows `c1 c2`, so refusing every space breaks valid files, and joining breaks them silently. Splitting `river crossing` is
harmless while both words have the same members. It does harm if a word is shared with another label. So the import asks if a label has a plain word, and
also a bare number or letter, or a word that occurs in another label and never alone. Other splits of plain words are listed.

**Names.** glibc's `//TRANSLIT` knows no Han, and gave `unnamed-2`. ICU transliterates nearly every script, and also composes accents. It reads Han as
Mandarin, so 東京 becomes `dong-jing`: stable and distinct, though not what a Japanese operator says. libxml2 supplies the table of entities that GML uses.

**Repeated columns.** Optical link sheets repeat their titles for the reverse direction, but two columns `Capacity` may also be those of two years. Equal or empty
cells need no decision. Different values count as directions only if a cell above them says so, such as `Z to A`, or with `--reverse-columns`. `east` and `west`
do not say which end is `a`. The first version read only the row directly above the header, and a comment row between them hid the directions.

**Names in scientific notation.** A spreadsheet saves the SRLG 123456789012 as `1.23457E+11`, so that two conduits can get one name. Such a name is refused.

**Files that are not CSV.** A signature names a binary format before any parsing. A text format is named only after no header was found, since a title may start
with `[` or `<`. The test for columns that spaces separate first took the title `A to Z` for a header; it now also needs a data row, and no other separator in both.
