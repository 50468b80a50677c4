// Written by `bench_phy_tables equalised`. Each row is a LinkModel::LayerRow.
{0.03, 0.05, 0.08, 0.11, 0.07},  // antennas 1, layers 1
{0.05, 0.04, 0.04, 0.07, 0.08},  // antennas 2, layers 1
{0.02, -0.01, -0.00, 0.01, -0.01},  // antennas 4, layers 1
{0.09, 0.17, 0.17, 0.18, 0.18},  // antennas 2, layers 2
{0.09, 0.13, 0.12, 0.12, 0.12},  // antennas 4, layers 2
{0.06, 0.10, 0.12, 0.22, 0.15},  // antennas 4, layers 4
