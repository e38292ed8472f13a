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
