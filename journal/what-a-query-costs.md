# What a query costs
