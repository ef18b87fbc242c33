# One disk scheduler
