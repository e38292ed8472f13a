#include "core/model/work_budget.h"

namespace pomona {

// About 250 us. With longer slices, routers that share a saturated core lose their leases.
const WorkUnits WorkBudget::kSliceUnits = 1000;

}  // namespace pomona
